"""The parts of `bench/day`, and the rig of the other benchmarks of the gateway."""
