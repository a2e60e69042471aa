-- What schema version 3 adds to version 2. A new database runs both files.

-- The alerts up to this sequence were stored when an incident's id was the sequence of its first alert.
ALTER TABLE metadata ADD COLUMN max_sequence_id INTEGER NOT NULL DEFAULT 0;

-- A store is refilled if it has an alert that was decided before its creation. Clients may then hold
-- sequences of its predecessor. A migrated store has 0 in both columns.
ALTER TABLE metadata ADD COLUMN created_ms INTEGER NOT NULL DEFAULT 0;
ALTER TABLE metadata ADD COLUMN is_refilled INTEGER NOT NULL DEFAULT 0;

-- The destination under which `deliveries` has the messages of the alerts up to last_sequence.
ALTER TABLE outputs ADD COLUMN destination TEXT;

-- One row for each sequence. It outlasts its alert.
CREATE TABLE listings (
    sequence     INTEGER PRIMARY KEY,
    running_hash INTEGER NOT NULL, -- of the sequences and ids up to this one
    deleted_id   TEXT              -- NULL while the alert is stored; empty if it was withdrawn
) STRICT;
CREATE INDEX listings_deleted ON listings (deleted_id) WHERE deleted_id NOT NULL;

-- Derived from the annotations: the messages that outputs have delivered.
CREATE TABLE deliveries (
    destination   TEXT NOT NULL,
    message_key   TEXT NOT NULL,
    annotation_id BLOB NOT NULL,
    PRIMARY KEY (destination, message_key, annotation_id)
) STRICT, WITHOUT ROWID;

-- Derived from the annotations: the unverified alerts that outputs have tried to send.
CREATE TABLE attempts (
    destination   TEXT NOT NULL,
    message_key   TEXT NOT NULL,
    annotation_id BLOB NOT NULL,
    position      BLOB, -- the verdict's log position
    PRIMARY KEY (destination, message_key, annotation_id)
) STRICT, WITHOUT ROWID;
CREATE INDEX attempts_by_position ON attempts (position);

-- Version 2 created the following tables with their first rows.

CREATE TABLE IF NOT EXISTS closed_alerts (
    alert_id  TEXT NOT NULL,
    anchor_id TEXT NOT NULL,
    PRIMARY KEY (alert_id, anchor_id)
) STRICT, WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS closed_alerts_by_anchor ON closed_alerts (anchor_id);

CREATE TABLE IF NOT EXISTS annotation_signers (
    id   BLOB NOT NULL,
    keys BLOB NOT NULL, -- the signer's key, and that of its site authority if it has one
    PRIMARY KEY (id, keys)
) STRICT, WITHOUT ROWID;

-- An outbox entry with a failure becomes an attempt when its output gets a destination.
CREATE TABLE IF NOT EXISTS muted_attempts (sequence INTEGER, output TEXT);
INSERT OR IGNORE INTO outbox SELECT output, 1, sequence FROM muted_attempts;
DROP TABLE muted_attempts;
DROP TABLE IF EXISTS unverified_verdicts;
DROP INDEX IF EXISTS outputs_copy;
