# A scenario that extends global.yaml, at --fleet-scale 0.1 on one machine of about 24 cores:
#   spotmesh run examples/global-slow-routers.yaml --run-dir D --fleet-scale 0.1 --hosts examples/hosts/one-machine.yaml
# By default every region has a router, whose one worker is nearly idle at this scale. With a router of two workers
# per geography, each worker holds 1,500 to 3,500 streams and has a sibling. Other roles keep their default placement.
hosts:
  local: {address: 127.0.0.1, routers: [us-east, us-west, europe, asia], workers_per_router: 2}
