# From the repository's root: docker build -f deploy/Dockerfile -t kvpact:0.13.0 .
FROM python:3.11-bookworm AS build
WORKDIR /source
COPY pyproject.toml constraints.txt README.md LICENSE ./
COPY src src
RUN python -m venv /opt/kvpact && /opt/kvpact/bin/pip install --no-cache-dir -c constraints.txt .

FROM python:3.11-slim-bookworm
COPY --from=build /opt/kvpact /opt/kvpact
ENV PATH=/opt/kvpact/bin:$PATH
USER 10001:10001
EXPOSE 7400 9400
ENTRYPOINT ["kvpact"]
CMD ["--help"]
