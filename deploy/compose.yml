# Runs the parts of the bank that etc/bank.toml describes, which begins as a copy of deploy/bank.toml. docs/operate/containers.md is the guide.
# Name the parts of this machine: `docker compose up -d cosigner` on one, and `docker compose up -d node gateway` on another.
name: epochal

x-part: &part
  image: ${EPOCHAL_IMAGE:-epochal:0.5.0}
  environment: {EPOCHAL_BANK: /etc/epochal/bank.toml}
  # Each part listens where bank.toml says, and sees its callers' own addresses.
  network_mode: host
  restart: unless-stopped
  stop_grace_period: 30s
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits: {nofile: 65536, core: 0}

services:
  cosigner:
    <<: *part
    profiles: [cosigner]
    command: [bank, run, cosigner]
    volumes:
      - ./etc:/etc/epochal:ro
      - cosigner:/var/lib/epochal-cosigner

  node:
    <<: *part
    profiles: [node]
    command: [bank, run, node]
    volumes:
      - ./etc:/etc/epochal:ro
      - ./papers:/var/lib/epochal-papers
      - node:/var/lib/epochal

  gateway:
    <<: *part
    profiles: [gateway]
    command: [bank, run, gateway]
    volumes:
      - ./etc:/etc/epochal:ro
      - ./papers:/var/lib/epochal-papers
      - ./keys:/var/lib/epochal-keys
      - gateway:/var/lib/epochal-gateway

# `docker compose down --volumes` would delete the validator's keys. Never back up or restore the cosigner's.
volumes:
  cosigner:
  node:
  gateway:
