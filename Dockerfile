# The default target runs routers, controllers, ledgers and stores. The target `replica` adds the agent to a model
# server's image. docs/how-to/kubernetes.md has the commands.
ARG ENGINE_IMAGE=vllm/vllm-openai

FROM python:3.13-slim-trixie AS build
WORKDIR /source
COPY pyproject.toml README.md LICENSE ./
COPY src src
RUN pip wheel --no-cache-dir --no-deps --wheel-dir /wheels .
COPY requirements.lock /wheels/

# The image needs Python 3.11 or later as python3, with the module venv. The agent has an environment of its own,
# so that its dependencies cannot replace the model server's.
FROM ${ENGINE_IMAGE} AS replica
RUN --mount=from=build,source=/wheels,target=/wheels \
    python3 -m venv /opt/spotmesh \
    && /opt/spotmesh/bin/pip install --no-cache-dir --constraint /wheels/requirements.lock /wheels/*.whl \
    && ln -s /opt/spotmesh/bin/spotmesh /usr/local/bin/spotmesh
ENTRYPOINT ["spotmesh"]
CMD ["agent"]

FROM python:3.13-slim-trixie
RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --no-create-home spotmesh
RUN --mount=from=build,source=/wheels,target=/wheels \
    pip install --no-cache-dir --constraint /wheels/requirements.lock "$(echo /wheels/*.whl)[azure,ec2,gce,kubernetes]"
USER 10001
ENTRYPOINT ["spotmesh"]
CMD ["--help"]
