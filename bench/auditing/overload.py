"""A schedule whose faults fall in the middle of an overload, while clients stand in line and reads are refused."""

from .schedule import BALANCE, CLIENTS, LOAD_MS, Schedule

BURST_MS = range(3000, 11_000)
# The burst is this many times the usual load. That overloads four cores.
TIMES = 25
# Half of it comes from so few clients, whose backlogs grow far longer than a validator will hold.
HEAVY = 3


class Overload(Schedule):
    def draw_events(self):
        """The first round comes once a backlog has built up, and the second while it clears."""
        draw = self.draw
        for start in (draw.randint(6000, 8000), draw.randint(14_000, 17_000)):
            end = start + draw.randint(3000, 5000)
            self.rounds.append((start, end))
            present = list(self.validators)
            self.change_committee(start + draw.randint(-400, 1500))
            killed, paused = draw.sample(present, 2)
            self.add(draw.randint(start, start + 2000), "kill", [killed])
            self.add(draw.randint(start, start + 2000), "pause", [draw.choice([paused, "leader"])])
            self.add(end, "resume", present)
            self.add(end, "start", present)
        self.events.sort(key=lambda event: event[0])

    def draw_trace(self, rate):
        """Of the burst's calls, one in seven is a read and one in seven a resend."""
        draw, at_us, have_sent = self.draw, 0, set()
        while at_us < 1000 * LOAD_MS:
            bursting = int(at_us) // 1000 in BURST_MS
            payer, payee = draw.sample(range(self.accounts), 2)
            if bursting and draw.random() < 0.5:
                payer += draw.randrange(HEAVY) - payer % CLIENTS
            client, kind = payer % CLIENTS, draw.randrange(7)
            if kind == 0:
                yield int(at_us), client, "read", payee, "", ""
            elif kind == 1 and client in have_sent:
                yield int(at_us), client, "resend", "", "", ""
            elif payer != payee:
                have_sent.add(client)
                yield int(at_us), client, "transfer", payer, payee, draw.randint(1, BALANCE // 2)
            at_us += 1e6 * draw.expovariate(1.4 * rate * (TIMES if bursting else 1))
