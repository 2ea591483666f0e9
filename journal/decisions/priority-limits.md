# Limits by lag and priority, instead of credit and pressures

## Problem

Admission had three mechanisms for one question. Agents granted credit, workers derived two pressures from their fleet's load, and a trunk reservation covered small fleets.
Each had exceptions for the others, such as a random backoff for requests without credit. Eight of the known issues came from those seams.
