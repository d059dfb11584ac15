//! Reading a node's Prometheus metrics.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http_body_util::BodyExt;
use hyper_util::{client::legacy::Client, rt::TokioExecutor};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// One scrape of a node's metrics.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    /// Each series, written as `name` or `name{labels}`, with its value.
    pub samples: Vec<(String, f64)>,
}

impl Metrics {
    /// Returns the sum of the series selected by `name` or `name{labels}`; 0 if there is none.
    pub fn sum(&self, selector: &str) -> f64 {
        let is_selected =
            |series: &str| series == selector || series.split('{').next() == Some(selector);
        self.samples.iter().filter(|(series, _)| is_selected(series)).map(|(_, value)| value).sum()
    }

    pub(crate) fn parse(text: &str) -> Self {
        let parse_sample = |line: &str| {
            let (series, value) = line.rsplit_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        };
        Self {
            samples: text
                .lines()
                .filter(|line| !line.starts_with('#'))
                .filter_map(parse_sample)
                .collect(),
        }
    }
}

/// Returns the body of a successful plain-HTTP GET of `url`.
pub(crate) async fn fetch_text(url: &str) -> Result<String> {
    let request = async {
        let response =
            Client::builder(TokioExecutor::new()).build_http::<String>().get(url.parse()?).await?;
        ensure!(response.status().is_success(), "status {}", response.status());
        Ok(String::from_utf8(response.collect().await?.to_bytes().into())?)
    };
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request)
        .await
        .unwrap_or_else(|error| Err(error.into()));
    result.with_context(|| format!("GET {url} failed"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_selects_by_name_or_by_labels() {
        let metrics = Metrics::parse("# HELP a 9\na{kind=\"x y\"} 1\na{kind=\"z\"} 2\na_total 4\n");
        assert_eq!(
            [metrics.sum("a"), metrics.sum("a{kind=\"z\"}"), metrics.sum("b")],
            [3.0, 2.0, 0.0]
        );
    }
}
