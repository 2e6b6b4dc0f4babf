-- What the follower makes in the schema `epochal`. docs/reference/follower-tables.md describes each column.

CREATE TABLE progress (
    format int NOT NULL,
    network text NOT NULL,
    position bigint NOT NULL,
    entry_hash bytea,
    as_of timestamptz,
    business_date date,
    opens_details boolean NOT NULL DEFAULT false,
    slice int NOT NULL DEFAULT 0,
    slice_rows bigint NOT NULL DEFAULT 0
);

CREATE TABLE gaps (
    first_position bigint PRIMARY KEY,
    last_position bigint NOT NULL,
    cause text NOT NULL
);

CREATE TABLE days (
    business_date date PRIMARY KEY,
    first_position bigint NOT NULL,
    last_position bigint NOT NULL,
    ended_at timestamptz
);

CREATE TABLE directory (
    member int NOT NULL,
    bic text,
    name text NOT NULL,
    is_indirect boolean NOT NULL,
    currency text,
    account bigint,
    is_removed boolean NOT NULL
);

-- A row here never changes. Columns of a fixed width come first, so that none needs padding.
CREATE TABLE finished (
    position bigint NOT NULL,
    index int NOT NULL,
    business_date date NOT NULL,
    began_at timestamptz,
    ended_at timestamptz,
    expires_at timestamptz,
    began_position bigint,
    payer_account bigint,
    payee_account bigint,
    sender bigint,
    hold bigint,
    payer_member int,
    payee_member int,
    uetr uuid,
    amount numeric,
    currency text,
    kind text NOT NULL,
    status text NOT NULL,
    reason text,
    payer_bic text,
    payee_bic text,
    original text,
    slice int NOT NULL,
    PRIMARY KEY (position, index, business_date, slice)
) PARTITION BY RANGE (business_date, slice);
CREATE INDEX ON finished (uetr);
CREATE INDEX ON finished (began_position) WHERE began_position <> position;

-- Open holds and queued payments. Each row moves to `finished` when it ends.
CREATE TABLE waiting (LIKE finished, lapses_at timestamptz, PRIMARY KEY (position))
    WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, autovacuum_vacuum_cost_delay = 0);
ALTER TABLE waiting DROP slice;
CREATE INDEX ON waiting (hold) WHERE hold IS NOT NULL;
CREATE INDEX ON waiting (lapses_at) WHERE lapses_at IS NOT NULL;

CREATE TABLE details (
    position bigint NOT NULL,
    business_date date NOT NULL,
    problem text,
    message_type text,
    end_to_end_id text,
    transaction_id text,
    debtor text,
    debtor_account text,
    creditor text,
    creditor_account text,
    remittance text,
    status text,
    document text,
    PRIMARY KEY (position, business_date)
) PARTITION BY RANGE (business_date);

CREATE TABLE totals (
    business_date date NOT NULL,
    payer_member int,
    payer_bic text,
    payee_member int,
    payee_bic text,
    currency text,
    kind text NOT NULL,
    status text NOT NULL,
    reason text,
    count bigint NOT NULL,
    amount numeric,
    CONSTRAINT totals_key UNIQUE NULLS NOT DISTINCT
        (business_date, payer_member, payer_bic, payee_member, payee_bic, currency, kind, status, reason)
) WITH (fillfactor = 50);

CREATE TABLE answer_times (
    business_date date NOT NULL,
    period timestamptz NOT NULL,
    member int,
    bic text,
    status text NOT NULL,
    within_ms int,
    count bigint NOT NULL,
    slowest_ms int,
    CONSTRAINT answer_times_key UNIQUE NULLS NOT DISTINCT (business_date, period, member, bic, status, within_ms)
) WITH (fillfactor = 50);

-- `opening` starts as the balance that was proved at `proved_position`, and each change up to there is taken off it. So once the
-- follower has reached that position, it is the balance before the first change in `account_days`.
CREATE TABLE watched_accounts (
    account bigint NOT NULL,
    first_date date NOT NULL,
    lost_date date,
    is_first_day_whole boolean NOT NULL,
    member int NOT NULL,
    currency text NOT NULL,
    proved_position bigint NOT NULL,
    opening numeric,
    PRIMARY KEY (account, first_date)
);

-- The BIC of each watched account, from a position on.
CREATE TABLE account_bics (
    account bigint NOT NULL,
    since bigint NOT NULL,
    bic text,
    PRIMARY KEY (account, since)
);

CREATE TABLE account_days (
    account bigint NOT NULL,
    business_date date NOT NULL,
    credits numeric NOT NULL,
    debits numeric NOT NULL,
    PRIMARY KEY (account, business_date)
) WITH (fillfactor = 50);

CREATE FUNCTION bank(bic text, member int) RETURNS text LANGUAGE sql IMMUTABLE PARALLEL SAFE
    RETURN coalesce(bic, 'member ' || member::text);

-- The least of the bounds within which that share of the counts lies.
CREATE FUNCTION percentile(bounds int[], counts bigint[], share numeric) RETURNS int LANGUAGE sql IMMUTABLE PARALLEL SAFE
    RETURN (SELECT min(bound)
            FROM (SELECT bound, sum(count) OVER (ORDER BY bound) AS within, sum(count) OVER () AS total
                  FROM unnest(bounds, counts) AS buckets (bound, count) WHERE bound IS NOT NULL) AS running
            WHERE within >= share * total);

-- Rows after the position in `progress` are those of a write that is not complete.
CREATE VIEW payments_and_messages AS SELECT * FROM (
    SELECT 'P' || position || '-' || index AS id, uetr, kind, status, reason, business_date, amount, currency,
           payer_bic, payee_bic, payer_member, payee_member, payer_account, payee_account, sender,
           began_at, ended_at, expires_at, began_position, position, index, hold, original
    FROM finished
    UNION ALL
    SELECT 'P' || position || '-' || index, uetr, kind,
           CASE WHEN status = 'queued' AND expires_at <= (SELECT as_of FROM progress) THEN 'expired' ELSE status END,
           reason, business_date, amount, currency,
           payer_bic, payee_bic, payer_member, payee_member, payer_account, payee_account, sender,
           began_at, ended_at, expires_at, began_position, position, index, hold, original
    FROM waiting
) AS it WHERE position <= (SELECT position FROM progress);

CREATE VIEW payments AS SELECT * FROM payments_and_messages WHERE kind <> 'message';

CREATE VIEW messages AS
    SELECT id, uetr, reason, business_date, payer_bic AS from_bic, payee_bic AS to_bic, payer_member AS from_member,
           payee_member AS to_member, sender, ended_at AS sent_at, position
    FROM payments_and_messages WHERE kind = 'message';

CREATE VIEW steps AS
    SELECT uetr, step.time, kind, step.status, step.reason, amount, currency, bank(payer_bic, payer_member) AS payer,
           bank(payee_bic, payee_member) AS payee, round(extract(epoch FROM step.took) * 1000)::bigint AS took_ms,
           'P' || step.position || '-' || step.index AS id, step.position, step.index
    FROM payments_and_messages AS p, LATERAL (
        SELECT began_at, CASE kind WHEN 'hold' THEN 'held' ELSE 'queued' END, NULL, NULL, began_position, 0
        WHERE kind IN ('hold', 'queued') AND p.status <> 'refused' AND began_position IS NOT NULL
        UNION ALL
        SELECT coalesce(ended_at, expires_at), p.status, p.reason,
               CASE WHEN began_position <> p.position THEN ended_at - began_at END, p.position, p.index
        WHERE p.status NOT IN ('held', 'queued')
    ) AS step (time, status, reason, took, position, index);

CREATE VIEW flows AS
    SELECT business_date, payer_member, payer_bic, payee_member, payee_bic, currency,
           sum(count)::bigint AS count, sum(amount) AS amount
    FROM totals WHERE status = 'settled' AND payer_member IS NOT NULL AND payee_member IS NOT NULL
    GROUP BY 1, 2, 3, 4, 5, 6;

-- Each total twice: as the payer's bank sees it, and as the payee's does.
CREATE VIEW totals_by_bank AS
    SELECT business_date, member, bic, is_payer, currency, kind, status, count, amount,
           (payer_member, payer_bic) IS NOT DISTINCT FROM (payee_member, payee_bic) AS is_internal
    FROM totals, LATERAL (VALUES (payer_member, payer_bic, true), (payee_member, payee_bic, false)) AS side (member, bic, is_payer)
    WHERE member IS NOT NULL;

CREATE VIEW positions AS
    SELECT business_date, member, bic, currency,
           sum(amount * (is_between_banks AND is_payer)::int) AS sent,
           sum(amount * (is_between_banks AND NOT is_payer)::int) AS received,
           sum(amount * (kind = 'issue')::int) AS issued,
           sum(amount * (kind = 'redeem')::int) AS redeemed,
           sum(amount * ((kind = 'bond')::int - (kind = 'withdraw')::int)) AS staked,
           sum(CASE WHEN is_payer THEN -amount ELSE amount END) AS net
    FROM totals_by_bank,
         LATERAL (SELECT NOT is_internal AND kind NOT IN ('issue', 'redeem', 'bond', 'withdraw')) AS it (is_between_banks)
    WHERE status = 'settled'
    GROUP BY 1, 2, 3, 4;

CREATE VIEW billing AS
    SELECT business_date, member, bic, kind,
           sum(count * is_payer::int)::bigint AS ordered,
           sum(count * (is_payer AND status IN ('settled', 'delivered'))::int)::bigint AS sent,
           sum(count * (NOT is_payer AND status IN ('settled', 'delivered'))::int)::bigint AS received,
           sum(count * (is_payer AND is_internal AND status IN ('settled', 'delivered'))::int)::bigint AS internal
    FROM totals_by_bank WHERE is_payer OR status IN ('settled', 'delivered')
    GROUP BY 1, 2, 3, 4;

CREATE VIEW failures AS
    SELECT business_date, payer_member, payer_bic, payee_member, payee_bic, status, reason, sum(count)::bigint AS count
    FROM totals WHERE status NOT IN ('settled', 'delivered')
    GROUP BY 1, 2, 3, 4, 5, 6, 7;

CREATE VIEW service_levels_by_period AS
    SELECT business_date, period, member, bic, sum(count)::bigint AS holds,
           sum(count * (status = 'settled')::int)::bigint AS accepted,
           sum(count * (status = 'rejected')::int)::bigint AS rejected,
           sum(count * (status = 'expired')::int)::bigint AS expired,
           least(percentile(array_agg(within_ms), array_agg(count), 0.5), max(slowest_ms)) AS median_ms,
           least(percentile(array_agg(within_ms), array_agg(count), 0.99), max(slowest_ms)) AS p99_ms,
           max(slowest_ms) AS slowest_ms
    FROM answer_times
    GROUP BY 1, 2, 3, 4;

CREATE VIEW service_levels AS
    SELECT business_date, member, bic, sum(count)::bigint AS holds,
           sum(count * (status = 'settled')::int)::bigint AS accepted,
           sum(count * (status = 'rejected')::int)::bigint AS rejected,
           sum(count * (status = 'expired')::int)::bigint AS expired,
           least(percentile(array_agg(within_ms), array_agg(count), 0.5), max(slowest_ms)) AS median_ms,
           least(percentile(array_agg(within_ms), array_agg(count), 0.99), max(slowest_ms)) AS p99_ms,
           max(slowest_ms) AS slowest_ms
    FROM (SELECT business_date, member, bic, status, within_ms, sum(count)::bigint AS count, max(slowest_ms) AS slowest_ms
          FROM answer_times GROUP BY 1, 2, 3, 4, 5) AS buckets
    GROUP BY 1, 2, 3;

CREATE VIEW balances AS
    SELECT business_date, account, member,
           (SELECT bic FROM account_bics AS it WHERE it.account = running.account AND since <= last_position
            ORDER BY since DESC LIMIT 1) AS bic,
           currency,
           CASE WHEN is_whole THEN closing - credits + debits END AS opening,
           CASE WHEN is_whole THEN credits END AS credits,
           CASE WHEN is_whole THEN debits END AS debits,
           closing
    FROM (SELECT days.business_date, last_position, w.account, member, currency,
                 is_first_day_whole OR days.business_date > first_date AS is_whole,
                 coalesce(credits, 0 * opening) AS credits, coalesce(debits, 0 * opening) AS debits,
                 opening + sum(coalesce(credits - debits, 0))
                     OVER (PARTITION BY w.account, first_date ORDER BY days.business_date) AS closing
          FROM watched_accounts AS w
          JOIN days ON days.business_date >= first_date AND days.business_date < coalesce(lost_date, 'infinity')
          LEFT JOIN account_days AS moved ON (moved.account, moved.business_date) = (w.account, days.business_date)
          WHERE opening IS NOT NULL AND proved_position <= (SELECT position FROM progress)) AS running;
