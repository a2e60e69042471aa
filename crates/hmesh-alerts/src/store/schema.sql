-- Schema version 2. schema_3.sql extends it.

-- One row.
CREATE TABLE metadata (
    store_id      TEXT NOT NULL,
    last_sequence INTEGER NOT NULL,
    uptime_ms     INTEGER NOT NULL -- monotonic time during which the store was open
) STRICT;

-- The verdict log positions whose final outcome is stored.
CREATE TABLE coverage (
    log        BLOB PRIMARY KEY,
    ranges     BLOB NOT NULL,
    updated_at INTEGER NOT NULL -- Unix seconds
) STRICT, WITHOUT ROWID;

CREATE TABLE alerts (
    sequence            INTEGER PRIMARY KEY,
    id                  TEXT NOT NULL,    -- the episode id
    withdrawn_sequence  INTEGER NOT NULL, -- 0, or the sequence once the alert is withdrawn
    incident            INTEGER NOT NULL,
    is_forwarded        INTEGER NOT NULL, -- 0 if it is muted
    unverified_position BLOB,             -- the verdict's log position; NULL once its check is final
    document            BLOB NOT NULL,
    proof               BLOB NOT NULL,
    UNIQUE (id, withdrawn_sequence)
) STRICT;
CREATE INDEX alerts_unverified ON alerts (unverified_position) WHERE unverified_position NOT NULL;
CREATE INDEX alerts_by_incident ON alerts (incident);

CREATE TABLE incidents (
    id            INTEGER PRIMARY KEY, -- see `Incident::id`
    last_sequence INTEGER NOT NULL UNIQUE,
    sort_key      INTEGER NOT NULL UNIQUE, -- the last event's second, then last_sequence
    entity        TEXT NOT NULL,
    end_ms        INTEGER NOT NULL,
    is_minor      INTEGER NOT NULL, -- whether its level is below medium
    uptime_ms     INTEGER NOT NULL, -- metadata.uptime_ms when its last alert was stored
    document      BLOB NOT NULL
) STRICT;
CREATE INDEX incidents_by_level ON incidents (is_minor, last_sequence);
CREATE INDEX incidents_by_entity ON incidents (entity, end_ms);

-- The rowid is incidents.sort_key, so the index yields the newest match first.
CREATE VIRTUAL TABLE incident_search USING fts5 (
    terms, content = '', columnsize = 0, tokenize = 'trigram'
);

CREATE TABLE facet_counts (
    facet          TEXT NOT NULL,
    value          TEXT NOT NULL,
    incident_count INTEGER NOT NULL,
    PRIMARY KEY (facet, value)
) STRICT, WITHOUT ROWID;

CREATE TABLE annotations (
    id           BLOB PRIMARY KEY, -- the hash of its JSON
    alert_id     TEXT NOT NULL,
    incident     INTEGER,          -- NULL until that alert is stored
    muted_entity TEXT,             -- NULL unless it is a mute
    time_ms      INTEGER NOT NULL,
    is_logged    INTEGER NOT NULL, -- whether the annotation log is known to hold it
    document     BLOB NOT NULL
) STRICT;
CREATE INDEX annotations_by_incident ON annotations (incident, alert_id);
CREATE INDEX annotations_by_entity ON annotations (muted_entity) WHERE muted_entity NOT NULL;
CREATE INDEX annotations_unlogged ON annotations (time_ms) WHERE NOT is_logged;

CREATE TABLE quarantine (
    id       INTEGER PRIMARY KEY,
    position BLOB NOT NULL UNIQUE,
    document TEXT NOT NULL
) STRICT;

-- Each alert up to last_sequence is in the outbox if the output has a message to send about it.
CREATE TABLE outputs (
    name          TEXT PRIMARY KEY,
    last_sequence INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE outbox (
    output        TEXT NOT NULL,
    failure_count INTEGER NOT NULL,
    sequence      INTEGER NOT NULL,
    PRIMARY KEY (output, failure_count, sequence),
    UNIQUE (output, sequence)
) STRICT, WITHOUT ROWID;
