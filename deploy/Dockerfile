# From the top of the checkout: docker build -f deploy/Dockerfile -t hushdex .
# The image takes the program's arguments. Give it --network host, a volume at /data, and a credential that user 65532 can read.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /hushdex ./cmd/hushdex && mkdir /data

FROM scratch
# Workers fetch from publishers over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /hushdex /hushdex
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
VOLUME /data
ENTRYPOINT ["/hushdex"]
