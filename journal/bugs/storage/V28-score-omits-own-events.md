# V28: a leaf's score omits the events that it has just acknowledged
- Class: W
- State: fixed
- Found by: independent tests of 0.3.3, by models
- Test: `crates/hmesh-proto/src/tests/completeness.rs`: `a_holder_whose_minority_omits_the_asking_member_answers_no_score`
- Cost: the answer waits until the holder has heard from the leaf again

A holder that resumed after a pause took itself for a minority, and its mask hid the leaf that asked. It now refuses such a request, and the leaf asks again.
