-- What schema version 5 adds to version 4.

-- The alerts whose evidence an alert lists. They need not be stored.
CREATE TABLE alert_links (
    sequence    INTEGER NOT NULL,
    followed_id TEXT NOT NULL,
    PRIMARY KEY (sequence, followed_id)
) STRICT, WITHOUT ROWID;
CREATE INDEX alert_links_by_followed ON alert_links (followed_id);
