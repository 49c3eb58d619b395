# One image for every role: docs/release.md says how to run it.
#   docker build --build-arg VERSION=v0.1.0 --build-arg COMMIT=$(git rev-parse --short=12 HEAD) -t weft .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=dev
ARG COMMIT
RUN CGO_ENABLED=1 go build -trimpath -tags netgo,osusergo -o /weft \
      -ldflags "-s -linkmode external -extldflags -static -X weft.dev/weft/internal/platform/release.version=$VERSION -X weft.dev/weft/internal/platform/release.releaseCommit=$COMMIT" ./cmd/weft \
    && mkdir /data

FROM scratch
# The authorities are for a history store that is reached over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /weft /usr/local/bin/weft
COPY --from=build --chown=65532:65532 /data /var/lib/weft
USER 65532:65532
VOLUME /var/lib/weft
ENTRYPOINT ["/usr/local/bin/weft"]
CMD ["--help"]
