-- One row.
CREATE TABLE metadata (
    store_id      TEXT NOT NULL,
    last_sequence INTEGER NOT NULL
) STRICT;

-- The verdict log positions whose final outcome is stored.
CREATE TABLE coverage (
    log        BLOB PRIMARY KEY,
    ranges     BLOB NOT NULL,
    updated_at INTEGER NOT NULL -- Unix seconds
) STRICT, WITHOUT ROWID;

CREATE TABLE alerts (
    sequence            INTEGER PRIMARY KEY,
    id                  TEXT UNIQUE, -- the episode id; NULL once the alert is withdrawn
    incident            INTEGER NOT NULL,
    unverified_position BLOB,        -- the verdict's log position; NULL once its check is final
    document            TEXT NOT NULL,
    proof               BLOB NOT NULL
) STRICT;
CREATE INDEX alerts_unverified ON alerts (unverified_position) WHERE unverified_position NOT NULL;
CREATE INDEX alerts_by_incident ON alerts (incident);

CREATE TABLE incidents (
    id            INTEGER PRIMARY KEY, -- the sequence of its first alert
    last_sequence INTEGER NOT NULL UNIQUE,
    entity        TEXT NOT NULL,
    end_ms        INTEGER NOT NULL,
    document      TEXT NOT NULL
) STRICT;
CREATE INDEX incidents_by_entity ON incidents (entity, end_ms);

-- The rowid is incidents.last_sequence, so the index yields the newest match first.
CREATE VIRTUAL TABLE incident_search USING fts5 (
    terms, content = '', columnsize = 0, tokenize = 'trigram'
);

CREATE TABLE facet_counts (
    facet          TEXT NOT NULL,
    value          TEXT NOT NULL,
    incident_count INTEGER NOT NULL,
    PRIMARY KEY (facet, value)
) STRICT, WITHOUT ROWID;

CREATE TABLE quarantine (
    id       INTEGER PRIMARY KEY,
    position BLOB NOT NULL UNIQUE,
    document TEXT NOT NULL
) STRICT;

-- Each alert up to last_sequence is either delivered to the output or in the outbox.
CREATE TABLE outputs (
    name          TEXT PRIMARY KEY,
    last_sequence INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE outbox (
    output        TEXT NOT NULL,
    failure_count INTEGER NOT NULL,
    sequence      INTEGER NOT NULL,
    PRIMARY KEY (output, failure_count, sequence)
) STRICT, WITHOUT ROWID;
