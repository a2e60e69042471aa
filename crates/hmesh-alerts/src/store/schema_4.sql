-- What schema version 4 adds to version 3.

ALTER TABLE metadata ADD COLUMN last_finding_sequence INTEGER NOT NULL DEFAULT 0;

-- A row outlasts its finding, like one of `listings`. A repair recognizes the table by its nine columns.
CREATE TABLE findings (
    sequence            INTEGER PRIMARY KEY,
    id                  TEXT NOT NULL,    -- the episode id; empty once the finding is withdrawn
    running_hash        INTEGER NOT NULL, -- of the sequences and ids up to this one
    end_ms              INTEGER NOT NULL, -- the end of its window
    uptime_ms           INTEGER NOT NULL, -- metadata.uptime_ms when it was stored
    unverified_position BLOB,             -- the verdict's log position; NULL once its check is final
    document            BLOB,             -- NULL once the finding is deleted or withdrawn
    proof               BLOB,
    is_listed           INTEGER NOT NULL  -- whether it has a document
) STRICT;
CREATE UNIQUE INDEX findings_by_id ON findings (id) WHERE id != '';
CREATE INDEX findings_listed ON findings (sequence) WHERE is_listed;
CREATE INDEX findings_unverified ON findings (unverified_position) WHERE unverified_position NOT NULL;

-- The messages for outputs that are no alerts or findings.
CREATE TABLE reports (
    sequence     INTEGER PRIMARY KEY AUTOINCREMENT,
    key          TEXT NOT NULL UNIQUE, -- the message key
    open_problem TEXT UNIQUE,          -- the id of a fleet's problem, from its start until its end
    time_ms      INTEGER NOT NULL,
    document     BLOB NOT NULL
) STRICT;
