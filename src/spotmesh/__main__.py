"""Entry point of `python -m spotmesh`."""

from spotmesh.cli.main import main

if __name__ == "__main__":
    main()
