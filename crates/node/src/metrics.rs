//! Prometheus's text format.

use std::fmt::Display;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// One scrape's answer. Names are written as given.
#[derive(Default)]
pub struct Metrics {
    text: String,
}

impl Metrics {
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Display) -> &mut Self {
        self.family(name, help, "gauge").sample(name, value)
    }

    pub fn counter(&mut self, name: &str, help: &str, value: impl Display) -> &mut Self {
        self.family(name, help, "counter").sample(name, value)
    }

    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) -> &mut Self {
        self.family(name, help, "gauge").labelled(name, label, samples)
    }

    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) -> &mut Self {
        self.family(name, help, "counter").labelled(name, label, samples)
    }

    pub fn finish(&mut self) -> String {
        std::mem::take(&mut self.text)
    }

    fn family(&mut self, name: &str, help: &str, kind: &str) -> &mut Self {
        self.text += &format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
        self
    }

    fn sample(&mut self, series: &str, value: impl Display) -> &mut Self {
        self.text += &format!("{series} {value}\n");
        self
    }

    fn labelled(
        &mut self,
        name: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) -> &mut Self {
        for (text, value) in samples {
            let text = text.to_string().replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
            self.sample(&format!("{name}{{{label}=\"{text}\"}}"), value);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_stays_text() {
        let text = Metrics::default().counters("bad_total", "Bad.", "operator", [("a\"} 1\nb\\", 2)]).finish();
        assert_eq!(
            text,
            "# HELP bad_total Bad.\n# TYPE bad_total counter\nbad_total{operator=\"a\\\"} 1\\nb\\\\\"} 2\n"
        );
    }
}
