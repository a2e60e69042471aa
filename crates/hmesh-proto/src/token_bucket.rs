//! A token bucket, kept as the time up to which its tokens are spent.

/// One token per `interval_ms`, of which up to `burst` accumulate.
#[derive(Clone, Copy)]
pub struct Rate {
    pub interval_ms: i64,
    pub burst: i64,
}

/// Starts full.
#[derive(Default)]
pub struct TokenBucket {
    spent_until_ms: i64,
}

impl TokenBucket {
    pub fn take_token(&mut self, rate: Rate, clock_ms: i64) -> bool {
        let spent_until_ms = self.spent_until_ms.max(clock_ms) + rate.interval_ms;
        let is_available = spent_until_ms - clock_ms <= rate.burst * rate.interval_ms;
        if is_available {
            self.spent_until_ms = spent_until_ms;
        }
        is_available
    }
}
