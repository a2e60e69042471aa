# V72: small faults of the page
- Class: P
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/web/tests/controls.test.js`; `crates/hmesh-alerts/src/tests/incidents.rs`: `an_alert_that_is_older_than_the_store_is_late_only_if_its_decision_was`
- Cost: none

| fault | cause and fix |
| --- | --- |
| every row is "late" after a refill | the flag used the arrival at this store. For an alert that is older than the store, it now uses the decision |
| Enter in the close reason does nothing | it now closes, also in bulk |
| arrow keys assign at each step | a closed select fires `change` at each key. Such a value is sent at Enter, or when the focus leaves |
| "Show 5 new incidents" clears the checks | they stay, if their rows do |
| a bad `state` shows a deserializer's error | the API names the valid states, and the filter can be reset |
| "brought the count of rules matched in order to 1" | a temporal rule is explained without its score |
| an incident of 4 events has "At least 1 more value" | `anna@corp.example` was left out as the entity's field, and then counted as unlisted. It is now listed |
