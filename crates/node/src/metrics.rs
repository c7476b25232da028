//! One scrape's answer, from figures that are kept elsewhere.

mod busy;

use prometheus_client::encoding::prometheus_text::encode;
use prometheus_client::encoding::{EncodeCounterValue, EncodeGaugeValue, EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::{Metric, Registry};
use std::fmt::{self, Debug, Display};

pub use busy::BusyMeter;
pub use prometheus_client::encoding::prometheus_text::CONTENT_TYPE;
pub use prometheus_client::metrics::histogram::Histogram;

#[derive(Default)]
pub struct Metrics {
    registry: Registry,
}

pub trait Number: EncodeGaugeValue + EncodeCounterValue + Copy + Debug + Send + Sync + 'static {}

impl<N: EncodeGaugeValue + EncodeCounterValue + Copy + Debug + Send + Sync + 'static> Number for N {}

impl Metrics {
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Number) -> &mut Self {
        self.register(name, help, ConstGauge::new(value))
    }

    pub fn counter(&mut self, name: &str, help: &str, value: impl Number) -> &mut Self {
        self.register(name, help, ConstCounter::new(value))
    }

    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        samples: impl IntoIterator<Item = (impl Display, impl Number)>,
    ) -> &mut Self {
        self.gauges_by(name, help, [label], samples.into_iter().map(|(text, value)| ([text], value)))
    }

    pub fn gauges_by<const LABELS: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&'static str; LABELS],
        samples: impl IntoIterator<Item = ([impl Display; LABELS], impl Number)>,
    ) -> &mut Self {
        self.register(name, help, Labelled::new(MetricType::Gauge, labels, samples, ConstGauge::new))
    }

    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        samples: impl IntoIterator<Item = (impl Display, impl Number)>,
    ) -> &mut Self {
        let samples = samples.into_iter().map(|(text, value)| ([text], value));
        self.register(name, help, Labelled::new(MetricType::Counter, [label], samples, ConstCounter::new))
    }

    pub fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) -> &mut Self {
        self.register(name, help, histogram.clone())
    }

    pub fn finish(&mut self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("a string takes any text");
        text
    }

    /// Callers write names and help as a scrape shows them, and the registry adds both endings again.
    fn register(&mut self, name: &str, help: &str, metric: impl Metric) -> &mut Self {
        self.registry.register(name.trim_end_matches("_total"), help.trim_end_matches('.'), metric);
        self
    }
}

/// Samples that differ in their labels, in the order given.
#[derive(Debug)]
struct Labelled<M, const LABELS: usize> {
    kind: MetricType,
    samples: Vec<([(&'static str, String); LABELS], M)>,
}

impl<M, const LABELS: usize> Labelled<M, LABELS> {
    fn new<N>(
        kind: MetricType,
        labels: [&'static str; LABELS],
        samples: impl IntoIterator<Item = ([impl Display; LABELS], N)>,
        metric: fn(N) -> M,
    ) -> Self {
        let samples = samples
            .into_iter()
            .map(|(texts, value)| (std::array::from_fn(|at| (labels[at], texts[at].to_string())), metric(value)));
        Self { kind, samples: samples.collect() }
    }
}

impl<M: EncodeMetric, const LABELS: usize> EncodeMetric for Labelled<M, LABELS> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.samples.iter().try_for_each(|(labels, metric)| metric.encode(encoder.encode_family(labels)?))
    }

    fn metric_type(&self) -> MetricType {
        self.kind
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_stays_text() {
        let text = Metrics::default().counters("bad_total", "Bad.", "operator", [("a\"} 1\nb\\", 2u64)]).finish();
        assert_eq!(
            text,
            "# HELP bad_total Bad.\n# TYPE bad_total counter\nbad_total{operator=\"a\\\"} 1\\nb\\\\\"} 2\n"
        );
    }
}
