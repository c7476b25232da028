//! Just enough SVG for the report's charts.

use super::figures::number;

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 280.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 24.0;
const BOTTOM: f64 = HEIGHT - 42.0;

pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

/// From 0 to a round number.
struct Axis {
    step: f64,
    steps: u32,
}

impl Axis {
    fn reaching(values: impl Iterator<Item = f64>) -> Self {
        let most = values.filter(|value| value.is_finite()).fold(0.01, f64::max);
        let power = 10_f64.powf((most / 6.0).log10().floor());
        let step = [1.0, 2.0, 5.0].iter().map(|m| m * power).find(|step| step * 6.0 >= most).unwrap_or(power * 10.0);
        Self { step, steps: (most / step).ceil() as u32 }
    }

    /// What is infinite lies at the far end.
    fn fraction(&self, value: f64) -> f64 {
        (value / (self.step * f64::from(self.steps))).min(1.0)
    }

    fn ticks(&self) -> impl Iterator<Item = (f64, String)> + '_ {
        let decimals = (-self.step.log10().floor()).max(0.0) as usize;
        (0..=self.steps).map(|i| self.step * f64::from(i)).map(move |value| (value, format!("{value:.decimals$}")))
    }
}

pub struct Chart {
    x: Axis,
    y: Axis,
    svg: String,
}

impl Chart {
    /// The axes reach all of `extent`.
    pub fn new(x_title: &str, y_title: &str, extent: &[(f64, f64)]) -> Self {
        let (x, y) = (Axis::reaching(extent.iter().map(|p| p.0)), Axis::reaching(extent.iter().map(|p| p.1)));
        let mut chart = Self { x, y, svg: String::new() };
        let mut svg = format!(r#"<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{y_title} by {x_title}">"#);
        for (value, label) in chart.y.ticks() {
            let y = chart.place((0.0, value)).1;
            svg += &format!(r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#);
            svg += &format!(r#"<text x="{}" y="{:.1}" text-anchor="end">{label}</text>"#, LEFT - 8.0, y + 4.0);
        }
        for (value, label) in chart.x.ticks() {
            let x = chart.place((value, 0.0)).0;
            svg += &format!(r#"<text x="{x:.1}" y="{}" text-anchor="middle">{label}</text>"#, BOTTOM + 18.0);
        }
        svg += &format!(r#"<text x="{RIGHT}" y="{}" text-anchor="end">{x_title}</text>"#, HEIGHT - 4.0);
        svg += &format!(r#"<text transform="rotate(-90)" x="-{TOP}" y="12" text-anchor="end">{y_title}</text>"#);
        chart.svg = svg;
        chart
    }

    fn place(&self, (x, y): (f64, f64)) -> (f64, f64) {
        (LEFT + (RIGHT - LEFT) * self.x.fraction(x), BOTTOM - (BOTTOM - TOP) * self.y.fraction(y))
    }

    pub fn line(&mut self, class: &str, points: &[(f64, f64)]) {
        let points: Vec<_> = points.iter().map(|&p| self.place(p)).map(|(x, y)| format!("{x:.1},{y:.1}")).collect();
        self.svg += &format!(r#"<polyline class="{class}" points="{}"/>"#, points.join(" "));
    }

    pub fn dot(&mut self, class: &str, point: (f64, f64), radius: f64, hint: &str) {
        let ((x, y), hint) = (self.place(point), escape(hint));
        self.svg += &format!(
            r#"<circle class="{class}" cx="{x:.1}" cy="{y:.1}" r="{radius:.1}"><title>{hint}</title></circle>"#
        );
    }

    /// An upright line, with `label` above it and `hint` for a pointer that rests on it.
    pub fn mark(&mut self, class: &str, x: f64, label: &str, hint: &str) {
        let (x, hint) = (self.place((x, 0.0)).0, escape(hint));
        self.svg += &format!(r#"<path class="{class}" d="M{x:.1} {TOP}V{BOTTOM}"><title>{hint}</title></path>"#);
        self.svg += &format!(r#"<text x="{x:.1}" y="{}" text-anchor="middle">{}</text>"#, TOP - 8.0, escape(label));
    }

    pub fn finish(self) -> String {
        self.svg + "</svg>"
    }
}

/// A table cell with a value, and beneath it bars for it and for what it is compared with.
pub fn bar_cell(value: f64, compared: Option<f64>, most: f64) -> String {
    let bar = |class: &str, value: f64| {
        format!(r#"<i class="{class}" style="width:{:.1}%"></i>"#, (100.0 * value / most).min(100.0))
    };
    format!(
        r#"<td class="bars">{}{}</td><td>{}</td>"#,
        bar("wait", value),
        compared.map_or_else(String::new, |v| bar("floor", v)),
        number(value)
    )
}
