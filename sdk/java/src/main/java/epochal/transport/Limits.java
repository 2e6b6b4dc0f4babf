package epochal.transport;

/** Every bound and delay of the transport. Times are in milliseconds. */
final class Limits {
    /**
     * A client holds at most so many submissions, and none is overtaken by more. It is half of the ledger's window of
     * sequences, so one stuck request cannot get the ones behind it refused.
     */
    static final int MAX_SUBMISSIONS = 1 << 18;
    /** The credit that is assumed until a validator states any. Reads hear none, so this also bounds them. */
    static final int INITIAL_CREDIT = 64;
    /** The most credit that is used at one validator, since a Byzantine one can grant any amount. */
    static final int MAX_CREDIT = 1 << 16;
    /** A request takes one unit of credit for so many bytes, or part of them. */
    static final int UNIT_BYTES = 256;
    /** A message takes requests of up to so many units. It stays below the API's 96 KiB and 1,024 calls. */
    static final int MESSAGE_UNITS = 320;
    /** The most reads in one batch, which is a connection's credit. */
    static final int BATCH_READS = 256;
    /** How many batches of reads are under way at once. The reads that wait meanwhile make the next. */
    static final int READ_BATCHES = 4;
    /** How many validators are used at once when one does not grant enough. */
    static final int MAX_SPREAD = 4;
    /** The credit in use at one validator beyond which submissions are spread, however much it grants. */
    static final int SPREAD_FROM = 4096;
    /** How many validators one read waits for at once. It must exceed a profile's four, as three may be frozen. */
    static final int MAX_HEDGES = 6;
    /** The fewest validators that must decline a call before that is reported. */
    static final int DECLINES = 3;
    /** The longest response that is read: twice a page. An item of two bytes takes sixty once it is decoded. */
    static final int MAX_RESPONSE_BYTES = 2 << 20;
    /** The same on a stream, where an honest validator closes a response at about 64 KiB. */
    static final int MAX_BATCH_RESPONSE_BYTES = 1 << 20;
    /** The entries in a page of a statement or a feed, as an honest validator sends it unless they are large. */
    static final int PAGE_ENTRIES = 100;
    /** A page that an honest validator has cut short for its size has far more bytes than this. */
    static final int SCANT_PAGE_BYTES = 32 << 10;
    /** A reader tries another endpoint once it has had so many pages, and has waited {@link #TRIAL_GAP} for them. */
    static final int TRIAL_PAGES = 4;
    /** The endpoints that are asked in a trial for which the reader waits, since one may be silent. */
    static final int FIRST_TRIAL_WIDTH = 3;
    /** Readers of pages whose rates are remembered. */
    static final int MAX_READERS = 1024;

    /** How often streams are inspected. While nothing is answered, one request is sent again in this time. */
    static final long TICK = 50;
    /** The least time that a validator is given before another is asked. */
    static final long MIN_TIMEOUT = 1_000;
    /** The greatest such time. */
    static final long MAX_TIMEOUT = 3_000;
    /** A validator's queue is borne with if it would clear in so many of those. */
    static final int QUEUE_TIMEOUTS = 4;
    /** How long one unary call may take. */
    static final long CALL_TIMEOUT = 15_000;
    /** How long a connection may take to get ready. */
    static final long CONNECT_TIMEOUT = 10_000;
    /** A connection that is silent for so long is pinged, and is given up after as long again. gRPC allows no less. */
    static final long KEEP_ALIVE = 10_000;
    /** The least time between a reader's trials. */
    static final long TRIAL_GAP = 1_000;
    /** A stream that has been of no use for this long is closed. */
    static final long IDLE_STREAM = 3_000;
    /** The first delay of the exponential back-off. */
    static final long MIN_BACKOFF = 10;
    /** Its cap, which also caps what a validator asks for. */
    static final long MAX_BACKOFF = 500;

    /** How long others are preferred to a validator that is down. */
    static final long EJECT_DOWN = 1_000;
    /** The same, for one that is up and does not answer. */
    static final long EJECT_SLOW = 10_000;
    /** The same, for one whose answer did not verify. */
    static final long EJECT_BYZANTINE = 300_000;

    /** How many validators are asked for their checkpoints between the polls of all. */
    static final int POLL_WIDTH = 7;
    /** The time between polls, while the client is in use. */
    static final long POLL_GAP = 5_000;
    /** How long a poll awaits the rest, once most have answered. */
    static final long POLL_GRACE = 200;
    /** How long a page of checkpoints may take. */
    static final long POLL_TIMEOUT = 3_000;
    /** The longest pause after a poll that failed. It grows with the endpoints that were asked. */
    static final long MAX_POLL_PAUSE = 2_000;
    /** An epoch is overdue after twice its length, but at least so many seconds after that length. */
    static final long MIN_OVERRUN_SECONDS = 60;
    /** It is overdue at most so many seconds after its length. */
    static final long MAX_OVERRUN_SECONDS = 3_600;
    /** How soon a log that too few hold is asked about again. */
    static final long HOLDER_PAUSE = 500;
    /** How many logs are remembered to be held. */
    static final int KEPT_FINDINGS = 512;
    /** How long a poll waits for the directory, which is then read in the background. */
    static final long DIRECTORY_WAIT = 1_000;
    /** Nothing is believed on a poll that began longer ago than this. */
    static final long POLL_STALE = 30_000;

    private Limits() {}
}
