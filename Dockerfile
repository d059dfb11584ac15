FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package vireo

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --create-home --home-dir /var/lib/vireo vireo
COPY --from=build /source/target/release/vireo /usr/local/bin/vireo
USER vireo
WORKDIR /var/lib/vireo
VOLUME /var/lib/vireo
ENV VIREO_CONFIG=/var/lib/vireo/relay/relay.toml
EXPOSE 443 7410
ENTRYPOINT ["vireo"]
CMD ["relay", "run", "--config", "/var/lib/vireo/relay/relay.toml"]
