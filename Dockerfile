# One image for a node, a gateway, an agent and the CLI. See docs/containers.md.
# Debian 13 has OpenSSL 3.5, whose AES-GCM is faster: see journal/bulk-transport.md.
FROM python:3.11-slim-trixie AS build
COPY pyproject.toml constraints.txt README.md LICENSE /source/
COPY src /source/src
RUN python -m venv /opt/lomara \
    && /opt/lomara/bin/pip install --no-cache-dir -c /source/constraints.txt '/source[server,s3]'
RUN /opt/lomara/bin/python -c "import shutil; from lomara.consensus.binary import find_etcd; shutil.copy(find_etcd().path, '/opt/lomara/bin/etcd')"

FROM python:3.11-slim-trixie
COPY --from=build /opt/lomara /opt/lomara
# Any user may create its own private state directory in a volume that is mounted here.
RUN mkdir --mode 1777 /var/lib/lomara
ENV PATH=/opt/lomara/bin:$PATH HOME=/tmp LOMARA_PROBE_ADDRESS=0.0.0.0:7399
USER 1000:1000
WORKDIR /var/lib/lomara
HEALTHCHECK --start-period=60s CMD ["python", "-c", "import urllib.request as r; r.build_opener(r.ProxyHandler({})).open('http://127.0.0.1:7399/readyz', timeout=10)"]
ENTRYPOINT ["lomara"]
