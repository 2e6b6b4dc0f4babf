"""Draws a network, a workload and faults from a seed, as the lab's three files.

Faults come in rounds, with calm between. Anyone may be killed, paused or cut off, a quorum or not. Only the
*suspects* lie or lose their disks, and they hold less than a third of any committee that could be seated.
"""

import json
import random

LOAD_MS = 32_000
CLIENTS = 40
BALANCE = 1000
# A leave may wait for absent members at three closes. One more may be under way, or a newcomer's first.
LAST_CLOSES, LAST_CLOSE_MS = 5, 4000
LIES = """equivocate withhold censor forge-reads corrupt-chunks stale-keys slow bad-stripes bad-requests
wrong-statements wrong-times silent-relay spoil-votes rogue-keys answer-and-vanish flood drop-requests
early-blocks late-qc false-confirmations hide-commits""".split()


class Schedule:
    # Adding to these would change what every seed draws.
    all_lies = LIES

    def __init__(self, seed, rate):
        self.seed = seed
        self.draw = draw = random.Random(seed)
        self.stakes = [draw.randint(900, 1200) for _ in range(draw.choice([4, 5, 7, 7, 8]))]
        self.accounts = draw.choice([400, 20_000, 1_000_000])
        self.flags = ["--round-trip-ms", str(draw.choice([0, 0, 20, 80]))]
        self.flags += draw.choice([[], [], ["--epoch-length", "5"]])
        self.flags += draw.choice([[], ["--segment-kib", "512"], ["--segment-kib", "512", "--keep-segments", "2"]])
        self.flags += draw.choice([[], ["--tune", "direct_bytes=4096"]])
        self.flags += draw.choice([[], ["--tune", "copy.far_entries=3000"]])
        self.flags += draw.choice([[], ["--tune", 'confirm="always"']])
        # A million accounts are eight times this, so their writes are deferred.
        self.flags += draw.choice([[], ["--cache-mib", "4"]])

        founders = list(range(len(self.stakes)))
        self.validators = list(founders)
        self.suspects = draw.sample(founders, 2 if len(founders) >= 7 and draw.random() < 0.6 else 1)
        if not self.bound_holds(self.stakes):
            self.suspects.pop()
        # The least stake that each founder may ever have. A newcomer's seat is never counted on.
        self.least = list(self.stakes)
        self.changed, self.liars, self.lies, self.events, self.rounds = set(), set(), [], [], []
        self.draw_events()
        self.add_last_closes()
        self.trace = list(self.draw_trace(rate))
        self.transfers = sum(op == "transfer" for _, _, op, *_ in self.trace)

    def bound_holds(self, stakes):
        return 3 * sum(stakes[suspect] for suspect in self.suspects) < sum(stakes)

    def add(self, at_ms, action, validators=(), value=""):
        self.events.append((at_ms, action, " ".join(map(str, validators)), value))

    def draw_events(self):
        draw = self.draw
        self.add(500, "backup", self.suspects)
        for suspect in self.suspects:
            if draw.random() < 0.45:
                self.liars.add(suspect)
                for lie in draw.sample(self.all_lies, draw.randint(1, 3)):
                    self.lies.append(lie)
                    self.add(draw.randrange(LOAD_MS // 2), "lie", [suspect], lie)
        start = 1500
        while (end := start + draw.randint(600, 5000)) < LOAD_MS - 1500:
            self.rounds.append((start, end))
            present = list(self.validators)
            if draw.random() < 0.6:
                self.change_committee(start + draw.randint(-400, 300))
            faults = [self.kill, self.kill, self.pause, self.isolate, self.lose_disk, self.lose_disk]
            for fault in dict.fromkeys(draw.sample(faults, draw.randint(1, 3))):
                fault(draw.randint(start, (start + end) // 2), end, present)
            # Whatever overlapped, the round ends with everybody up.
            self.add(end, "heal")
            self.add(end, "resume", present)
            self.add(end, "start", present)
            start = end + draw.randint(1500, 4000)
        self.events.sort(key=lambda event: event[0])

    def add_last_closes(self):
        """After the load and the faults, so that every change of committee is due by the end."""
        if any(action in ("join", "leave", "stake") for _, action, *_ in self.events):
            for nth in range(LAST_CLOSES):
                self.add(LOAD_MS + nth * LAST_CLOSE_MS, "close-epoch")
            self.add(LOAD_MS + LAST_CLOSES * LAST_CLOSE_MS, "heal")

    def some(self, present):
        return self.draw.sample(present, self.draw.choice([1, 1, 2, len(present) // 2, len(present)]))

    def kill(self, at_ms, _end, present):
        self.add(at_ms, "kill", self.some(present))

    def pause(self, at_ms, _end, present):
        self.add(at_ms, "pause", self.some(present))

    def isolate(self, at_ms, _end, present):
        self.add(at_ms, "isolate", self.some(present)[: len(present) - 1])

    def lose_disk(self, at_ms, end, _present):
        draw = self.draw
        victims = draw.sample(self.suspects, draw.randint(1, len(self.suspects)))
        self.add(at_ms, "kill", victims)
        self.add(at_ms, draw.choice(["wipe", "restore"]), victims, draw.choice(["", "", "keys"]))
        self.add(draw.randint(at_ms, end), "start", victims)

    def change_committee(self, at_ms):
        draw = self.draw
        if len(self.validators) < len(self.stakes) + 2 and draw.random() < 0.6:
            self.validators.append(len(self.validators))
            self.add(at_ms - 800, "join", self.validators[-1:], draw.randint(900, 1500))
        member, stakes = draw.randrange(len(self.stakes)), list(self.least)
        stake = draw.choice([0, 0, 600, 1800])
        stakes[member] = min(stake, stakes[member])
        if member not in {*self.suspects, *self.changed} and self.bound_holds(stakes):
            self.least = stakes
            self.changed.add(member)
            self.add(at_ms - 300, "stake" if stake else "leave", [member], stake or "")
        self.add(at_ms, "close-epoch")

    def add_rekeying(self):
        """Every lost disk takes the voting keys with it, and its validator may ask for a close within a second."""
        self.flags += ["--rekey-interval", "1"]
        self.events = [
            (at_ms, action, whom, "keys" if action == "wipe" else value) for at_ms, action, whom, value in self.events
        ]

    def draw_trace(self, rate):
        """Few accounts are hot and balances are small, so that a change of order changes outcomes."""
        draw, at_us, have_sent = self.draw, 0, set()
        while (at_us := at_us + int(draw.expovariate(1.25 * rate) * 1e6)) < 1000 * LOAD_MS:
            payer, payee = draw.sample(range(draw.choice([400, self.accounts])), 2)
            client, kind = payer % CLIENTS, draw.random()
            if kind < 0.16:
                yield at_us, draw.randrange(CLIENTS), "read", payer, "", ""
            elif kind < 0.2 and client in have_sent:
                yield at_us, client, "resend", "", "", ""
            else:
                client = (client + 1) % CLIENTS if kind > 0.995 else client
                have_sent.add(client)
                yield at_us, client, "transfer", payer, payee, draw.randint(1, BALANCE // 2)

    def write(self, folder):
        folder.mkdir(parents=True)
        network = {"validators": len(self.stakes), "stakes": self.stakes, "clients": CLIENTS}
        (folder / "network.json").write_text(json.dumps(network | {"accounts": self.accounts, "balance": BALANCE}))
        for name, header, rows in [
            ("trace.csv", "at_us,client,op,from,to,amount", self.trace),
            ("events.csv", "at_ms,action,validators,value", sorted(self.events, key=lambda event: event[0])),
        ]:
            (folder / name).write_text("\n".join([header, *(",".join(map(str, row)) for row in rows)]) + "\n")
