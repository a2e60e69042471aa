//! Decides which message an output has to send about an alert, and records what it has sent.
//!
//! The answer depends only on the alerts and the annotations, which all consoles share. So a console
//! with a new disk, a repaired store or a second console repeats no message that has been logged.

use std::sync::Arc;

use hmesh_log::Position;
use hmesh_verdict::alert::Alert;
use hmesh_verdict::find_decider_certificate;
use rusqlite::{Connection, OptionalExtension, Result};

use super::alerts::{ProofLocation, find_proof};
use super::annotation_updates::insert_console_action;
use super::columns::{Json, get_document, parse_postcard};
use super::connection::Transaction;
use super::deliveries::{is_attempted, is_delivered};
use super::incidents::find_incident_by_sequence;
use super::stored_alert::Reopening;
use super::{StoredAlert, findings, metadata, read_clock, reports, triage};
use crate::annotation::Action;
use crate::message::{Message, MessageKind, ReportType};

/// These limits keep an annotation far below the 96 KiB of a log entry.
const MAX_KEYS_PER_ANNOTATION: usize = 256;
const MAX_PROBLEMS_PER_ANNOTATION: usize = 16;
const MAX_ATTEMPT_EVIDENCE_COUNT: usize = 8;
const MAX_ATTEMPT_BYTES: usize = 16 << 10;

/// An output's receiver.
#[derive(Clone)]
pub struct Receiver {
    /// Names it in annotations.
    pub destination: String,
    /// Selects the table whose sequences the methods take.
    pub kind: MessageKind,
    /// Whether it gets an alert or a finding.
    pub is_selected: Arc<dyn Fn(&Alert) -> bool + Send + Sync>,
}

/// The columns of `alerts` that decide its messages.
struct AlertState {
    stored: StoredAlert,
    is_forwarded: bool,
    unverified_position: Option<Position>,
}

fn find_alert_state(connection: &Connection, sequence: i64) -> Result<Option<AlertState>> {
    connection
        .prepare_cached(
            "SELECT document, unverified_position, is_forwarded FROM alerts WHERE sequence = ?",
        )?
        .query_row([sequence], |row| {
            let position = row.get_ref(1)?.as_bytes_or_null()?;
            Ok(AlertState {
                stored: get_document(row)?,
                is_forwarded: row.get(2)?,
                unverified_position: position.map(parse_postcard).transpose()?,
            })
        })
        .optional()
}

impl Receiver {
    /// Returns the highest sequence of this kind.
    pub fn get_last_sequence(&self, connection: &Connection) -> Result<i64> {
        match self.kind {
            MessageKind::Alerts => metadata::get_last_sequence(connection),
            MessageKind::Findings => findings::get_last_sequence(connection),
            _ => reports::get_last_sequence(connection),
        }
    }

    /// Returns the message that this receiver lacks about the row with `sequence`.
    pub fn find_due_message(
        &self,
        connection: &Connection,
        sequence: i64,
    ) -> Result<Option<Message>> {
        let find_report = |expected| {
            let report = reports::find_report(connection, sequence)?;
            Result::<_>::Ok(
                report
                    .filter(|report| report.r#type == expected)
                    .map(Message::Report),
            )
        };
        let message = match self.kind {
            MessageKind::Alerts => {
                return Ok(self
                    .find_due_alert(connection, sequence)?
                    .map(Message::from));
            }
            MessageKind::Findings => (findings::list_findings(connection, sequence - 1, 1)?.pop())
                .filter(|stored| {
                    stored.sequence == sequence
                        && !stored.superseded
                        && (self.is_selected)(&stored.alert)
                })
                .map(Message::from),
            MessageKind::IncidentUpdates => find_report(ReportType::IncidentUpdate)?,
            MessageKind::FleetProblems => find_report(ReportType::FleetProblem)?,
            MessageKind::Audit => find_report(ReportType::Audit)?,
        };
        Ok(match message {
            Some(message)
                if !is_delivered(connection, &self.destination, &message.format_key())? =>
            {
                Some(message)
            }
            _ => None,
        })
    }

    /// Returns the next message about the alert with `sequence`: its withdrawal, the alert in its present
    /// state, or the reopening of its incident.
    fn find_due_alert(
        &self,
        connection: &Connection,
        sequence: i64,
    ) -> Result<Option<StoredAlert>> {
        let Some(AlertState {
            mut stored,
            is_forwarded,
            ..
        }) = find_alert_state(connection, sequence)?
        else {
            return Ok(None);
        };
        let has_delivered = |key: &str| is_delivered(connection, &self.destination, key);
        if stored.withdrawn {
            let key = stored.format_unverified_key();
            let is_due = (has_delivered(&key)?
                || is_attempted(connection, &self.destination, &key)?)
                && !has_delivered(&stored.format_message_key())?;
            return Ok(is_due.then_some(stored));
        }
        if !(self.is_selected)(&stored.alert) {
            return Ok(None);
        }
        // A refill passes through the earlier states of an alert again.
        let is_current = !is_forwarded
            || has_delivered(&stored.format_message_key())?
            || has_delivered(&stored.format_cleared_key())?
            || !stored.single_source_cleared
                && (has_delivered(&stored.format_single_source_key())?
                    || !stored.single_source && has_delivered(&stored.alert.id)?)
            || stored.alert.retroactive && self.has_earlier_alert(connection, sequence)?;
        if !is_current {
            return Ok(Some(stored));
        }
        stored.reopened = self.find_reopening(connection, sequence)?;
        let is_due = stored.reopened.is_some() && !has_delivered(&stored.format_message_key())?;
        Ok(is_due.then_some(stored))
    }

    /// Whether the incident of the alert with `sequence` already had an alert that this receiver selects.
    fn has_earlier_alert(&self, connection: &Connection, sequence: i64) -> Result<bool> {
        let mut select = connection.prepare_cached(
            "SELECT document FROM alerts WHERE sequence < ?1 AND withdrawn_sequence = 0
             AND incident = (SELECT incident FROM alerts WHERE sequence = ?1)",
        )?;
        for stored in select.query_map([sequence], get_document::<StoredAlert>)? {
            if (self.is_selected)(&stored?.alert) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the reopening of the incident that the alert with `sequence` represents, unless this
    /// receiver learns of it from a new alert.
    fn find_reopening(&self, connection: &Connection, sequence: i64) -> Result<Option<Reopening>> {
        let incident = find_incident_by_sequence(connection, sequence)?;
        let Some((reason, incident)) =
            incident.and_then(|incident| Some((incident.reopen_reason.clone()?, incident)))
        else {
            return Ok(None);
        };
        let close = triage::find_last_close(connection, &incident)?.filter(|close| {
            close.main_sequence == sequence && !close.later_alerts.iter().any(&*self.is_selected)
        });
        Ok(close.map(|close| Reopening {
            reason,
            closed_at: close.time,
        }))
    }

    /// Records that the receiver may get the unverified alert with `sequence`.
    pub fn record_attempt(&self, transaction: &Transaction, sequence: i64) -> Result<()> {
        let Some(state) = find_alert_state(transaction, sequence)? else {
            return Ok(());
        };
        let (destination, key) = (
            self.destination.clone(),
            state.stored.format_unverified_key(),
        );
        if state.stored.alert.verified || is_attempted(transaction, &destination, &key)? {
            return Ok(());
        }
        let certificate = match find_proof(transaction, &state.stored.alert.id)? {
            Some(ProofLocation::Stored(proof)) => find_decider_certificate(&proof),
            _ => None,
        };
        let certificate = certificate.and_then(|certificate| certificate.to_pem().ok());
        let action = Action::Attempt {
            destination,
            key,
            position: state.unverified_position,
            certificate,
            alert: Box::new(abridge_alert(state.stored.alert)?),
        };
        insert_console_action(transaction, "", read_clock(), action)
    }

    /// Records that the receiver has confirmed the messages `keys`.
    pub fn record_deliveries(&self, transaction: &Transaction, keys: &[String]) -> Result<()> {
        let now = read_clock();
        let has_problems = self.kind == MessageKind::FleetProblems;
        let chunk_size = match has_problems {
            true => MAX_PROBLEMS_PER_ANNOTATION,
            false => MAX_KEYS_PER_ANNOTATION,
        };
        keys.chunks(chunk_size).try_for_each(|keys| {
            let problems = (keys.iter().filter(|_| has_problems))
                .filter_map(|key| reports::find_report_by_key(transaction, key).transpose());
            let action = Action::Deliver {
                destination: self.destination.clone(),
                keys: keys.to_vec(),
                problems: problems.collect::<Result<_>>()?,
            };
            insert_console_action(transaction, "", now, action)
        })
    }

    /// Records what an output has sent about the alert with `sequence` under release 0.2, or to its
    /// former URL. `failure_count` is that of its outbox entry. Returns the key of a delivered message.
    pub fn import_progress(
        &self,
        transaction: &Transaction,
        sequence: i64,
        failure_count: Option<u32>,
    ) -> Result<Option<String>> {
        if self.kind != MessageKind::Alerts {
            let message = self.find_due_message(transaction, sequence)?;
            return Ok(message
                .filter(|_| failure_count.is_none())
                .map(|message| message.format_key()));
        }
        let Some(AlertState {
            stored,
            is_forwarded,
            ..
        }) = find_alert_state(transaction, sequence)?
        else {
            return Ok(None);
        };
        let was_sent = failure_count.is_none()
            && !stored.withdrawn
            && is_forwarded
            && (self.is_selected)(&stored.alert);
        if was_sent || failure_count.is_some_and(|count| count > 0 || stored.withdrawn) {
            self.record_attempt(transaction, sequence)?;
        }
        let key = stored.format_message_key();
        Ok((was_sent && !is_delivered(transaction, &self.destination, &key)?).then_some(key))
    }
}

/// Returns as much of `alert` as its withdrawal needs. An unverified verdict can carry any rule.
fn abridge_alert(mut alert: Alert) -> Result<Alert> {
    alert.evidence.truncate(MAX_ATTEMPT_EVIDENCE_COUNT);
    if Json(&alert).encode()?.len() <= MAX_ATTEMPT_BYTES {
        return Ok(alert);
    }
    let shorten = |text: &str| String::from_iter(text.chars().take(256));
    Ok(Alert {
        id: alert.id,
        rule: shorten(&alert.rule),
        title: shorten(&alert.title),
        level: shorten(&alert.level),
        entity: (alert.entity.iter().take(8))
            .map(|(field, value)| (shorten(field), shorten(value)))
            .collect(),
        window: alert.window,
        event_time: alert.event_time,
        detected_at: alert.detected_at,
        detected_by: alert.detected_by,
        ..Alert::default()
    })
}
