//! `report.html`: one file with no script, which loads nothing.

use super::chart::{Chart, bar_cell, escape};
use super::figures::{Figures, Group, number};
use crate::check::Promise;

/// The marks of faults are labelled only where there is room: this fraction of the chart apart.
const LABEL_GAP: f64 = 0.06;

pub fn page(figures: &Figures) -> String {
    let Figures { offices, relays, messages, .. } = figures;
    let summary =
        figures.summary().into_iter().map(|(label, value)| format!("<td>{label}</td><td>{}</td>", escape(&value)));
    let bars = "Blue is the wait from due to read, and grey the floor: unprotected copies over the same links.";
    let sections = [
        section("The promises", "Judged from the clients' records and the relays' taps.", &promises(figures)),
        section("Waits by the sender's link", bars, &waits(&figures.by_sender_link)),
        section("Waits by message size", bars, &waits(&figures.by_size)),
        section("Waits by priority", bars, &waits(&figures.by_priority)),
        section("Waits with and without an outage", bars, &waits(&figures.by_outage)),
        section(
            "p99 over time",
            "By when messages were due, with the floor in grey and faults dashed (faintly for churn). Red is infinitely late.",
            &over_time(figures),
        ),
        section(
            "Bytes by purpose",
            "What offices count as sent, against all that crossed their uplinks.",
            &purposes(figures),
        ),
        section("Load on relays", "The busier direction of each, as a mean over the run.", &relay_load(figures)),
        section(
            "Worst coalition against the cap",
            "Shares seen by one operator and 26 other relays. A bigger dot is more messages; above the line is a breach.",
            &exposure(figures),
        ),
        section("Nodes", "CPU and bytes count from time 0.", &nodes(figures)),
    ];
    format!(
        "<!doctype html><html lang=en><meta charset=utf-8><meta name=viewport content='width=device-width'>\
         <title>splitmesh run</title><style>{}</style><h1>splitmesh run</h1>\
         <p>{messages} messages, {offices} offices, {relays} relays. {}</p><div class=words>{}</div>{}</html>\n",
        include_str!("style.css"),
        escape(&figures.run.description),
        table(&[], summary),
        sections.concat(),
    )
}

fn section(title: &str, caption: &str, body: &str) -> String {
    format!("<h2>{title}</h2><p>{caption}</p>{body}\n")
}

fn table(headers: &[&str], rows: impl Iterator<Item = String>) -> String {
    let headers: String = headers.iter().map(|header| format!("<th>{header}</th>")).collect();
    let rows: String = rows.map(|cells| format!("<tr>{cells}</tr>")).collect();
    format!("<table><tr>{headers}</tr>{rows}</table>")
}

fn promises(figures: &Figures) -> String {
    let rows = Promise::ALL.iter().map(|promise| match figures.breach_counts.get(promise) {
        None => format!("<td>{promise}</td><td class=held>held</td>"),
        Some(count) => format!("<td>{promise}</td><td class=broken>{count} breaches</td>"),
    });
    let examples: String =
        figures.breaches.iter().map(|breach| format!("<li>{}</li>", escape(&breach.to_string()))).collect();
    format!("{}<ul>{examples}</ul>", table(&[], rows))
}

fn waits(groups: &[Group]) -> String {
    let p99s = groups.iter().flat_map(|group| [group.wait_ms.p99, group.floor_ms.p99]);
    let most = p99s.filter(|p99| p99.is_finite()).fold(1.0, f64::max);
    let rows = groups.iter().map(|Group { label, messages, wait_ms: wait, floor_ms: floor }| {
        let [p50, floor_p50, floor_p99, ratio] = [wait.p50, floor.p50, floor.p99, wait.p99 / floor.p99].map(number);
        let p99 = bar_cell(wait.p99, Some(floor.p99), most);
        format!("<td>{label}</td><td>{messages}</td><td>{p50}</td><td>{floor_p50}</td>{p99}<td>{floor_p99}</td><td>{ratio}</td>")
    });
    table(&["", "messages", "p50, ms", "floor", "", "p99, ms", "floor", "ratio"], rows)
}

fn over_time(figures: &Figures) -> String {
    let series = |p99: fn(&Group<f64>) -> f64| -> Vec<_> {
        figures.over_time.iter().map(|group| ((group.label + figures.step_ms / 2.0) / 1e3, p99(group))).collect()
    };
    let (wait, floor) = (series(|group| group.wait_ms.p99), series(|group| group.floor_ms.p99));
    let faults = figures.faults.iter().map(|mark| (mark.at_ms / 1e3, 0.0));
    let extent: Vec<_> = wait.iter().chain(&floor).copied().chain(faults).collect();
    let mut chart = Chart::new("seconds", "p99, ms", &extent);

    let gap_s = LABEL_GAP * extent.iter().map(|point| point.0).fold(0.0, f64::max);
    let mut labelled_s = f64::NEG_INFINITY;
    for together in figures.faults.chunk_by(|a, b| a.at_ms == b.at_ms) {
        let at_s = together[0].at_ms / 1e3;
        let is_churn = together.iter().all(|mark| matches!(mark.action, "leave" | "join")) && together.len() == 1;
        let label = match together {
            _ if is_churn || at_s - labelled_s < gap_s => String::new(),
            [only] => only.action.to_owned(),
            _ => format!("{} faults", together.len()),
        };
        labelled_s = if label.is_empty() { labelled_s } else { at_s };
        let hint: Vec<_> = together.iter().map(|mark| format!("{} {}", mark.action, mark.target)).collect();
        chart.mark(if is_churn { "churn" } else { "fault" }, at_s, &label, &hint.join(", "));
    }
    chart.line("floor", &floor);
    chart.line("wait", &wait);
    for &point in &wait {
        chart.dot(if point.1.is_finite() { "wait" } else { "broken" }, point, 3.0, &number(point.1));
    }
    chart.finish()
}

fn purposes(figures: &Figures) -> String {
    let message_bytes = figures.message_bytes as f64;
    let mut parts: Vec<_> =
        figures.run.bytes_by_purpose.iter().map(|(name, &bytes)| (name.as_str(), bytes as f64)).collect();
    let counted: f64 = parts.iter().map(|part| part.1).sum();
    let total = figures.office_up_bytes as f64;
    parts.push(("the rest: TLS, TCP/IP, and earlier runs", (total - counted).max(0.0)));
    parts.push(("all", total));
    let rows = parts.iter().map(|&(name, bytes)| {
        let megabytes = bar_cell(bytes / 1e6, None, total.max(counted).max(1.0) / 1e6);
        format!("<td>{}</td>{megabytes}<td>{}</td>", escape(name), number(bytes / message_bytes))
    });
    table(&["", "", "MB", "per message byte"], rows)
}

fn relay_load(figures: &Figures) -> String {
    let points: Vec<_> =
        figures.relay_load.iter().zip(1..).map(|(relay, rank)| (f64::from(rank), relay.load * 100.0)).collect();
    let mut chart = Chart::new("relays, busiest first", "% of capacity", &points);
    for (relay, &point) in figures.relay_load.iter().zip(&points) {
        chart.dot("wait", point, 2.0, &format!("{}: {}% of {} Mbit/s", relay.name, number(point.1), relay.mbit_s));
    }
    chart.finish()
}

fn exposure(figures: &Figures) -> String {
    let points: Vec<_> = figures
        .exposure
        .iter()
        .map(|each| (f64::from(each.exposure.z), f64::from(each.exposure.worst_coalition)))
        .collect();
    let most = points.iter().map(|point| point.0.max(point.1)).fold(1.0, f64::max);
    let mut chart = Chart::new("the cap, z", "worst coalition", &[(most, most)]);
    chart.line("floor", &[(0.0, 0.0), (most, most)]);
    for (each, &(z, worst)) in figures.exposure.iter().zip(&points) {
        let hint = format!("{} messages: {worst} of {z}", each.sharings);
        chart.dot(if worst > z { "broken" } else { "wait" }, (z, worst), 2.5 + (each.sharings as f64).log10(), &hint);
    }
    chart.finish()
}

fn nodes(figures: &Figures) -> String {
    let rows = figures.nodes.iter().map(|(kind, used)| {
        let values = [used.cpu_s, used.peak_rss_mb, used.up_bytes as f64 / 1e6, used.down_bytes as f64 / 1e6];
        let cells: String = values.map(|value| format!("<td>{}</td>", number(value))).concat();
        format!("<td>{kind}</td><td>{}</td>{cells}", used.count)
    });
    table(&["", "nodes", "CPU, s", "highest peak memory, MB", "up, MB", "down, MB"], rows)
}
