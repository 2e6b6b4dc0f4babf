"""Every bound and every delay of the clients. Times are in seconds."""

DEADLINE = 30.0
"""For a call that is given none."""
MIN_TIMEOUT = 1.0
"""How long a call waits in silence before it also asks another validator. It is a submission's least."""
MAX_TIMEOUT = 3.0
"""The most for a submission, however high latency has lately been."""
PROBE_GAP = 0.05
"""While nothing later has been answered, a client resends at most one submission in this time."""
MAX_SPREAD = 4
"""Validators that a client submits to at once, when one is not enough."""
MAX_ATTEMPTS = 6
"""Validators that one call waits for at once. It must exceed a profile's four, as three may be frozen."""
ATTEMPT_TIMEOUT = 15.0
REFUSALS = 3
"""Validators that must decline a call before that is reported."""
MIN_PAUSE, MAX_PAUSE = 0.01, 0.5
"""Before asking the same validator again."""
EJECT_DOWN, EJECT_SLOW, EJECT_BYZANTINE = 1.0, 30.0, 300.0
"""For how long other validators are preferred."""

UNIT_BYTES = 256
"""A request takes one unit for so many bytes or part of them, and a read takes one."""
BATCH_UNITS = 256
"""In one batch. That is within a message's 96 KiB, and within a connection's credit for reads."""
SUBMIT_WINDOW, READ_WINDOW = 4096, 1024
"""Units under way at once. Further calls wait their turn."""
GATHER_STEP, MAX_GATHER = 0.002, 0.032
"""The time between batches: so much for each that is under way, and at most."""
NO_BATCHES = 10.0
"""For how long calls go one by one to an endpoint that was reached, and did not answer in gRPC."""

MAX_CONNECTIONS = 32
"""To one validator. It is within the credit that every node grants. Further calls wait their turn."""
MAX_ANSWER_BYTES, MAX_PAGE_BYTES = 512 << 10, 3 << 20
"""Twice what an honest validator sends, or more. An answer is decoded on the event loop."""
MAX_STATUS_BYTES = 24 << 20
"""A status lists every member."""
MAX_LISTED_ACCOUNTS = 1000
"""In one page, as an honest validator lists them. Each costs a proved read."""
PAGE_ENTRIES = 100
"""In a page of a statement or a feed, as an honest validator sends it unless they are large."""
SCANT_PAGE_BYTES = 32 << 10
"""A page that an honest validator has cut short for its size has far more."""
TRIAL_PAGES, TRIAL_GAP = 4, 1.0
"""A reader tries another endpoint once it has had so many pages, and has waited so long for them."""
FIRST_TRIAL_WIDTH = 3
"""The endpoints that are asked in a trial for which the reader waits, since one may be silent."""
MAX_READERS = 1024
"""Readers of pages whose rates are remembered."""

POLL_WIDTH, POLL_GAP = 7, 5.0
"""How many validators are asked for their checkpoints between the polls of all, and how often."""
POLL_GRACE = 0.2
"""How long the rest are awaited once most have answered."""
POLL_TIMEOUT = 3.0
MAX_POLL_PAUSE = 2.0
"""The longest pause after a poll that failed. It grows with the endpoints that were asked."""
OVERRUN = 60, 3600
"""An epoch is overdue after twice its length, but at least and at most so many seconds after that length."""
HOLDER_PAUSE, KEPT_FINDINGS = 0.5, 512
"""How soon a log that too few hold is asked about again, and how many logs are remembered."""
DIRECTORY_WAIT = 1.0
"""How long a poll waits for the directory, which is then read in the background."""
POLL_STALE = 30.0
"""Nothing is believed on a poll that began longer ago than this."""

SECOND_OPINIONS = 2
"""Validators beyond the first that are asked which sequences are used."""
SEQUENCE_WINDOW = 1 << 19
"""How far a sender can run ahead of its lowest unused sequence."""
MAX_RACES = 16
"""How often a request may lose its sequence to others of the same sender before `submit_once` gives up."""
READS_AT_ONCE = 8
"""How many pages of records, or entries, are read at once for one list."""

LOCK_TIMEOUT = 1.0
"""How long a write that will be tried again waits for a file's lock, which a paused program may hold."""
