//! Marks alerts whose two sources turn out to be copies of one node's events, and clears the marks.

use crate::annotation::Action;
use crate::store::{alerts, annotation_updates, read_clock};
use crate::{AlertStore, StoreError, StoredAlert};

impl AlertStore {
    /// Records that `node` had acknowledged every event of the alert `alert_id`. Every console then sets
    /// its `single_source`, and each output gets one message. The alert is never withdrawn, or a node
    /// could cancel any alert by signing copies of its events.
    pub async fn mark_single_source(
        &self,
        alert_id: String,
        node: String,
    ) -> Result<(), StoreError> {
        // `write` commits one batch, and the alert may be in a later one.
        self.flush().await?;
        self.annotate_alert(alert_id, |stored| {
            let is_new = !stored.single_source && !stored.single_source_cleared;
            is_new.then_some(Action::MarkSingleSource {
                node,
                detected_by: stored.alert.detected_by,
                detected_at: stored.alert.detected_at,
            })
        })
        .await
    }

    /// Clears the `single_source` of the alert `alert_id`, if it is set. No later mark sets it again, and
    /// each output gets one message.
    pub async fn clear_single_source(&self, alert_id: String) -> Result<(), StoreError> {
        self.annotate_alert(alert_id, |stored| {
            stored.single_source.then_some(Action::ClearSingleSource)
        })
        .await
    }

    /// Stores the action that `build_action` returns for the alert `alert_id`, if any.
    async fn annotate_alert(
        &self,
        alert_id: String,
        build_action: impl FnOnce(StoredAlert) -> Option<Action> + Send + 'static,
    ) -> Result<(), StoreError> {
        let update = self.write(move |transaction| {
            let Some(action) = alerts::find_alert(transaction, &alert_id)?.and_then(build_action)
            else {
                return Ok(false);
            };
            annotation_updates::insert_console_action(
                transaction,
                &alert_id,
                read_clock(),
                action,
            )?;
            Ok(true)
        });
        if update.await? {
            self.record_annotation();
        }
        Ok(())
    }
}
