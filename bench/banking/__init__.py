"""The parts of `bench/day`."""
